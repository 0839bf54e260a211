"""Measures KeelKV and Valkey alternately on this machine. Run it through bench/compare."""
