package wire

// MaxWaivedProviderCount bounds the providers that a sample skips.
const MaxWaivedProviderCount = 256
