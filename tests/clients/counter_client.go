// Increments counters through Debian's go-redis, with its default settings. counter_client.py
// describes the argument, the input and the output.
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"gopkg.in/redis.v5"
)

const pollInterval = 20 * time.Millisecond
const reportInterval = 50 * time.Millisecond

type Counter struct {
	Key          string `json:"key"`
	Acknowledged int64  `json:"acknowledged"`
	Failed       int64  `json:"failed"`
	Value        int64  `json:"value"`
	LastError    string `json:"last_error"`
}

var countersMutex sync.Mutex

func runCounter(cluster *redis.ClusterClient, counter *Counter, limit *atomic.Int64) {
	for {
		if counter.Acknowledged >= limit.Load() {
			time.Sleep(pollInterval)
			continue
		}
		value, err := cluster.Incr(counter.Key).Result()
		countersMutex.Lock()
		if err == nil {
			counter.Value = value
			counter.Acknowledged++
		} else {
			counter.LastError = err.Error()
			counter.Failed++
		}
		countersMutex.Unlock()
		if err != nil {
			time.Sleep(pollInterval)
		}
	}
}

func printCounters(counters []Counter) {
	for range time.Tick(reportInterval) {
		countersMutex.Lock()
		err := json.NewEncoder(os.Stdout).Encode(counters)
		countersMutex.Unlock()
		if err != nil {
			log.Fatal(err)
		}
	}
}

func main() {
	var arguments struct{ Addresses, Keys []string }
	if err := json.Unmarshal([]byte(os.Args[1]), &arguments); err != nil {
		log.Fatal(err)
	}
	cluster := redis.NewClusterClient(&redis.ClusterOptions{Addrs: arguments.Addresses})
	counters := make([]Counter, len(arguments.Keys))
	var limit atomic.Int64
	for index, key := range arguments.Keys {
		counters[index].Key = key
		go runCounter(cluster, &counters[index], &limit)
	}
	go printCounters(counters)
	for {
		var nextLimit int64
		if _, err := fmt.Scan(&nextLimit); err != nil {
			return
		}
		limit.Store(nextLimit)
	}
}
