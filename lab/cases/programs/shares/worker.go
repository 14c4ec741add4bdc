// SERVERS GROUP TOPIC, for franz-go. See support/shares.py for what it does and prints.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

func judge(record *kgo.Record) (string, kgo.AckStatus) {
	switch value := string(record.Value); {
	case value == "poison", value == "retry" && record.DeliveryCount() == 1:
		return "release", kgo.AckRelease
	case value == "reject":
		return "reject", kgo.AckReject
	}
	return "accept", kgo.AckAccept
}

func main() {
	var failed sync.Map
	note := func(_ *kgo.Client, results kgo.ShareAckResults) {
		for _, it := range results {
			if it.Err != nil {
				failed.Store(it.Partition, true)
			}
		}
	}
	seeds := kgo.SeedBrokers(strings.Split(os.Args[1], ",")...)
	client, err := kgo.NewClient(seeds, kgo.ShareGroup(os.Args[2]), kgo.ConsumeTopics(os.Args[3]), kgo.ShareAckCallback(note))
	if err != nil {
		panic(err)
	}
	defer client.Close()
	working, stop := context.WithCancel(context.Background())
	go func() { io.Copy(io.Discard, os.Stdin); stop() }()
	for working.Err() == nil {
		records := client.PollFetches(working).Records()
		for _, it := range records {
			fmt.Println("got", it.Partition, it.Offset, it.DeliveryCount(), time.Now().UnixMilli())
			_, status := judge(it)
			it.Ack(status)
		}
		client.FlushAcks(context.Background())
		for _, it := range records {
			verdict, _ := judge(it)
			outcome := "ok"
			if _, has := failed.Load(it.Partition); has {
				outcome = "failed"
			}
			fmt.Println(verdict, it.Partition, it.Offset, it.DeliveryCount(), time.Now().UnixMilli(), outcome)
		}
		failed.Clear()
	}
}
