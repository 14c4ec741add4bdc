// How long franz-go, Sarama and kafka-go keep records waiting. See ../../README.md.
package main

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// One producer or consumer.
type client struct {
	bootstrap   []string
	quick       bool
	tls         *tls.Config
	name, topic string
	synchronous bool
}

type library interface {
	// The function sends one record and reports its answer. If the client is synchronous, it waits for that.
	producer(client) func(key string)
	consume(client)
}

var stopped atomic.Bool
var started = time.Now()

func unixMs(moment time.Time) int64 {
	return started.Add(moment.Sub(started)).UnixMilli()
}

func main() {
	library := map[string]library{"franz-go": franz{}, "Sarama": ibm{}, "kafka-go": segment{}}[os.Args[1]]
	common := client{bootstrap: strings.Split(os.Args[2], ","), quick: os.Args[3] == "quick"}
	if os.Args[4] != "plaintext" {
		common.tls = &tls.Config{RootCAs: x509.NewCertPool()}
		common.tls.RootCAs.AppendCertsFromPEM(must(os.ReadFile(os.Args[4])))
	}
	for _, description := range os.Args[5:] {
		words, c := strings.Split(description, ":"), common
		c.name, c.topic, c.synchronous = words[0], words[2], strings.HasSuffix(words[1], "-sync")
		if strings.HasPrefix(words[1], "write") {
			go c.write(library, time.Duration(must(strconv.Atoi(words[3])))*time.Millisecond)
		} else {
			go library.consume(c)
		}
	}
	fmt.Scanln()
	stopped.Store(true)
	time.Sleep(time.Hour)
}

func (c client) write(library library, pause time.Duration) {
	send := library.producer(c)
	for due := time.Now().Add(rand.N(pause)); !stopped.Load(); due = due.Add(pause) {
		time.Sleep(time.Until(due))
		key := fmt.Sprintf("%s@%d", c.name, unixMs(due))
		c.say("sent", key)
		send(key)
		if c.synchronous {
			due = time.Now()
		}
	}
}

func (c client) say(event string, what any) {
	fmt.Println(c.name, event, unixMs(time.Now()), what)
}

func (c client) answered(key any, err error) {
	if err == nil {
		c.say("written", key)
	} else {
		c.say("threw", fmt.Sprint(key, " ", err))
	}
}

func (c client) report(err error) {
	if err != nil {
		c.say("threw", err)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
