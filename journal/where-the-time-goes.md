# Where the time goes at full size

## The question
One machine carries a quarter of Quillmark's load at most, and its shards share their cores. So it cannot say where the time of the whole job goes:
with 45 million employees on 64 shards, 300 routers and 25,000 writes a second, how long does each phase take on each shard, what are the machines doing meanwhile, and why are the last ones last?
