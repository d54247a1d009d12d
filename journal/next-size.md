# The next size, on separate machines

## The question

On 32 cores the lab, both sites and the exchange fill the machine before the product is full ([the partitioned feed](partitioned-feed.md)). So only more machines can say:

1. Does doubling the log nodes and lanes carry 1.7 times the ticks?
2. What is the highest rate of `next-size.toml`'s mix that holds, and what limits it?

The machines at hand have 8 cores each, and their traffic passes through tunnels. So the first test, on four of them, asks what one machine can send, receive and sync. That decides how many the rest needs.
