// A transactional producer of KafkaJS. It takes one step for each line of its input, and answers "ok" or the error.
const { Kafka, logLevel } = require('kafkajs')
const [timeout, server, transactionalId] = process.argv.slice(2)
const kafka = new Kafka({ brokers: [server], logLevel: logLevel.NOTHING })
const producer = kafka.producer({ transactionalId, idempotent: true, maxInFlightRequests: 1 })

producer.connect().then(async () => {
  let transaction
  for await (const line of require('readline').createInterface({ input: process.stdin })) {
    const [step, topic, ...values] = line.split(' ')
    try {
      if (step === 'begin') transaction = await producer.transaction()
      if (step === 'send') await transaction.send({ topic, timeout: Number(timeout), messages: values.map(value => ({ value })) })
      if (step === 'commit' || step === 'abort') await transaction[step]()
      console.log('ok')
    } catch (error) {
      console.log(error.message)
    }
  }
})
