package peerpb

// ScanQueueName begins the message with which a node refuses a scan because it is saturated with scans.
const ScanQueueName = "index queries"
