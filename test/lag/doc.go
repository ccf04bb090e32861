// Package lag checks the lag bound and the memory limit of node processes under abrupt changes of the workload.
package lag
