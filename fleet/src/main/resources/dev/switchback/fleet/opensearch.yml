# Switchback's local fleet: a node on this machine. Its paths, ports and peers are on the command line.
cluster.name: switchback

# The defaults are shares of the disk, and would stop writes on a large disk that has many gigabytes left.
cluster.routing.allocation.disk.watermark.low: 200mb
cluster.routing.allocation.disk.watermark.high: 150mb
cluster.routing.allocation.disk.watermark.flood_stage: 100mb

# This breaker counts garbage as used memory, and ZGC lets the heap fill with it.
indices.breaker.total.use_real_memory: false

# Searches wait for refreshes, each refresh closes many small files, and to unmap a file Java must stop by every thread.
node.store.allow_mmap: false

# Writes and refreshes wait for a silent node until it is dropped, which takes three checks. A change of the cluster's
# state that is under way must time out first, and a suspension makes one.
cluster.fault_detection.follower_check.timeout: 2s
cluster.fault_detection.leader_check.timeout: 2s
cluster.publish.timeout: 8s
