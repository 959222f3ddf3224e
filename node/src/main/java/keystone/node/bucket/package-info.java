/** Proves that the bucket is this cluster's, and that it holds what the manifests name. */
package keystone.node.bucket;
