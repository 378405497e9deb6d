// @ts-check
// Makes one Delegated Routing V1 request with Helia's client. The arguments and
// the output are those of ../boxo.
import { delegatedRoutingV1HttpApiClient } from '@helia/delegated-routing-v1-http-api-client'
import { defaultLogger } from '@libp2p/logger'
import { base58btc } from 'multiformats/bases/base58'
import { CID } from 'multiformats/cid'

/**
 * Promise.withResolvers, which the client calls and Node.js 20 lacks.
 *
 * @template T
 * @returns {PromiseWithResolvers<T>}
 */
function createResolvers () {
  const resolvers = /** @type {PromiseWithResolvers<T>} */ ({})
  resolvers.promise = new Promise((resolve, reject) => Object.assign(resolvers, { resolve, reject }))
  return resolvers
}

/**
 * @param {string} list - comma-separated names
 * @returns {string[] | undefined}
 */
function parseFilter (list) {
  return list === '' ? undefined : list.split(',')
}

Promise.withResolvers ??= createResolvers

const [url, endpoint, text, addressFilter, protocolFilter] = process.argv.slice(2)
const client = delegatedRoutingV1HttpApiClient({
  url,
  filterAddrs: parseFilter(addressFilter),
  filterProtocols: parseFilter(protocolFilter)
})({ logger: defaultLogger() })
const id = CID.parse(text)
for await (const record of endpoint === 'peers' ? client.getPeers(id) : client.getProviders(id)) {
  console.log([base58btc.baseEncode(record.ID.multihash.bytes), ...record.Addrs].join(' '))
}
