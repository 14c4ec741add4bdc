// A transactional producer of franz-go in the explicit flow. It takes one step for each line of its input, and answers "ok" or the error.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"
)

func main() {
	client, err := kgo.NewClient(kgo.SeedBrokers(os.Args[1]), kgo.TransactionalID(os.Args[2]), kgo.MaxVersions(kversion.V3_6_0()))
	if err != nil {
		panic(err)
	}
	ever := context.Background()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		words := strings.Fields(lines.Text())
		switch err = nil; words[0] {
		case "begin":
			err = client.BeginTransaction()
		case "send":
			err = client.ProduceSync(ever, &kgo.Record{Topic: words[1], Value: []byte(words[2])}).FirstErr()
		case "commit", "abort":
			err = client.EndTransaction(ever, words[0] == "commit")
		}
		if err == nil {
			fmt.Println("ok")
		} else {
			fmt.Println(strings.ReplaceAll(err.Error(), "\n", " "))
		}
	}
}
