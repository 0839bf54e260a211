"""Scripts and functions are stored per shard, so a new shard has to receive them."""

LIBRARY = "#!lua name=game\nredis.register_function('answer', function() return 42 end)"


def test_new_shards_know_scripts_and_functions(start_cluster):
    cluster = start_cluster(shard_count=1)
    with cluster.create_client() as client:
        client.execute("FUNCTION", "LOAD", LIBRARY, key="any")
        digest = client.execute("SCRIPT", "LOAD", "return 7", key="any")
        cluster.run_cluster("reshard", "--shards", "3")
        for key in map(str, range(20)):
            assert client.execute("FCALL", "answer", 1, key, key=key) == 42
            assert client.execute("EVALSHA", digest, 1, key, key=key) == 7
