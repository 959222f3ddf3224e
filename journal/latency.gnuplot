# Draws latency.png. Run `gnuplot latency.gnuplot` in this folder.
set terminal pngcairo size 1000,440 font "sans,11"
set output "latency.png"

array system = ["keystone", "postgres", "neo4j"]
array label = ["Keystone, 3 replicas", "PostgreSQL", "Neo4j"]
set linetype 1 linecolor "#0072b2" linewidth 2 pointtype 7
set linetype 2 linecolor "#d55e00" linewidth 2 pointtype 5
set linetype 3 linecolor "#009e73" linewidth 2 pointtype 9
array hollow = [6, 4, 8]

set xlabel "Thousands of traversals a second"
set xrange [0:*]
set logscale y
set ytics (0.5, 1, 2, 5, 10, 20, 50)
set yrange [0.3:60]
set grid linecolor "#d0d0d0" dashtype solid
set key top left reverse Left

set multiplot layout 1,2
do for [column = 2:3] {
  set title column == 2 ? "Traversals' p50, ms" : "Traversals' p99, ms"
  plot for [i = 1:3] "latency.dat" index system[i] using ($1 / 1000):column \
         with linespoints linetype i title label[i], \
       for [i = 1:3] "latency.dat" index "peaks" every ::i-1::i-1 using ($1 / 1000):column \
         with points linetype i pointtype hollow[i] pointsize 2 notitle, \
       keyentry with points linecolor "black" pointtype 6 pointsize 2 title "Hollow: the peak, held for 60 s"
  unset key
}
unset multiplot
