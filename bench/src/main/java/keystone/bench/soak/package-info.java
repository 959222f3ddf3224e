/** Watches a cluster through a long run, and judges whether it has reached a steady state. */
package keystone.bench.soak;
