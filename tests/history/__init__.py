"""Records what clients send to a cluster and get back, and checks it for linearizability.

The package uses only the standard library and the Redis Cluster protocol. Command line:

    PYTHONPATH=tests python3 -m history --help
"""
