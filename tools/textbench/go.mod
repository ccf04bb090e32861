module github.com/lagbound/lagbound/tools/textbench

go 1.26.8
