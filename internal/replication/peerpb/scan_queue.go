package peerpb

import "github.com/lagbound/lagbound/internal/admission"

// ScanQueueName begins the message with which a node refuses a scan because it is saturated with scans.
const ScanQueueName = admission.QueryQueueName

// LongScanQueueName replaces it for a scan that has waited for other long ones.
const LongScanQueueName = "long index scans"
