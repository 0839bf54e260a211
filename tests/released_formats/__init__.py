"""Files that released versions wrote, and that every later version must read.

At each release, add VERSION.tar.xz with `PYTHONPATH=tests python3 -m released_formats`. Never
regenerate an older file, and never change what `dataset.py` writes or expects of it.
"""
