# Cheaper writes across shards
