package protocol

// EchoEpoch marks an empty ShardRequest that only tests its route. The process that leads the shard
// returns the header at once, without a step or a commit. Any other answer is a Reset.
const EchoEpoch = 0
