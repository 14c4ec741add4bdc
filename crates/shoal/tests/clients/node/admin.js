// A long-lived admin client of KafkaJS, for lab/cases/admin/stock_admins.py.

const { createInterface } = require('readline')
const { ConfigResourceTypes, Kafka, logLevel } = require('kafkajs')

const admin = new Kafka({ brokers: process.argv[2].split(','), logLevel: logLevel.NOTHING }).admin()
const deeds = {
  set: (name, value) =>
    admin.alterConfigs({
      resources: [{ type: ConfigResourceTypes.TOPIC, name, configEntries: [{ name: 'retention.ms', value }] }],
    }),
  delete: topic => admin.deleteTopics({ topics: [topic] }),
}

async function main() {
  await admin.connect()
  for await (const line of createInterface({ input: process.stdin })) {
    const [deed, topic, number] = line.split(' ')
    console.log(await deeds[deed](topic, number).then(() => '', String))
  }
  await admin.disconnect()
}

main()
