# The month end at full size

## The questions
One machine carries a quarter of Quillmark's load at most, and cannot fall silent. So these need separate machines:

1. On 8 shards: do the split, the rebuild and the extraction get through contract at once, with the history checked? Will the machines run OpenSearch as a cluster?
2. On 64 shards with 300 routers: is the split verified in 120 s with p99 held, and how long do requests wait at a handover?
3. At that peak, when a machine of each kind loses power, do only the requests in flight fail?
4. Does an extraction from 64 shards to one server work beside that split?
5. Do the changes for silent agents and silent primaries, which came after those runs, shorten the outages?
