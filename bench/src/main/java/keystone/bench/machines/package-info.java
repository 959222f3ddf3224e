/**
 * Runs the main job on many machines. Each step is one command that is run on all of them at once,
 * by whatever remote shell the site has, and each machine does the part that its roles give it.
 */
package keystone.bench.machines;
