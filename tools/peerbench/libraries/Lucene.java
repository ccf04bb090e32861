import java.io.*;
import java.lang.management.ManagementFactory;
import java.nio.*;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import org.apache.lucene.codecs.KnnVectorsFormat;
import org.apache.lucene.codecs.lucene102.*;
import org.apache.lucene.codecs.lucene103.Lucene103Codec;
import org.apache.lucene.document.*;
import org.apache.lucene.index.*;
import org.apache.lucene.search.*;
import org.apache.lucene.search.knn.KnnSearchStrategy;
import org.apache.lucene.store.*;
import org.apache.lucene.util.*;
import org.apache.lucene.util.hnsw.NeighborQueue;

/**
 * Answers peerbench's searches with a Lucene index of one segment, with 1-bit codes. ../README.md has the protocol.
 * A method's effort is its number of candidates, which are rescored with their floats.
 */
public class Lucene {
  static final int RESULT_COUNT = 10, MAX_CONNECTIONS = 16, BEAM_WIDTH = 100, WARMUP_SEARCH_COUNT = 3000;
  static final String EMBEDDING = "embedding";
  static final List<String> METHODS = List.of("acorn", "graph", "scan");

  final IndexSearcher searcher;
  final List<String[]> filters;
  final float[][] queries;

  Lucene(Path directory) throws Exception {
    filters = readTable(directory.resolve("filters.tsv"));
    queries = new float[filters.size()][];
    int dimensions = (int) (Files.size(directory.resolve("queries.f32")) / Float.BYTES / filters.size());
    try (var file = FileChannel.open(directory.resolve("queries.f32"))) {
      for (int i = 0; i < queries.length; i++) queries[i] = readEmbedding(file, dimensions);
    }
    int workerCount = Runtime.getRuntime().availableProcessors();
    try (var source = readListings(directory, dimensions); var workers = Executors.newFixedThreadPool(workerCount)) {
      searcher = mergeIndex(source, directory.resolve("lucene"),
          new Lucene102HnswBinaryQuantizedVectorsFormat(MAX_CONNECTIONS, BEAM_WIDTH, workerCount, workers));
    }
  }

  static List<String[]> readTable(Path path) throws IOException {
    return Files.readAllLines(path).stream().map(line -> line.split("\t")).toList();
  }

  static float[] readEmbedding(FileChannel file, int dimensions) throws IOException {
    var buffer = ByteBuffer.allocate(dimensions * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    while (buffer.hasRemaining()) {
      if (file.read(buffer) < 0) throw new EOFException("expected an embedding of " + dimensions + " dimensions");
    }
    var embedding = new float[dimensions];
    buffer.flip().asFloatBuffer().get(embedding);
    return embedding;
  }

  static IndexWriterConfig createConfig(KnnVectorsFormat format) {
    var codec = new Lucene103Codec() {
      @Override
      public KnnVectorsFormat getKnnVectorsFormatForField(String field) {
        return format;
      }
    };
    return new IndexWriterConfig().setCodec(codec).setUseCompoundFile(false).setRAMBufferSizeMB(512);
  }

  /** Returns an index in memory without a graph, whose document numbers are the rows. */
  static DirectoryReader readListings(Path directory, int dimensions) throws IOException {
    var memory = new ByteBuffersDirectory();
    var config = createConfig(new Lucene102BinaryQuantizedVectorsFormat()).setMergePolicy(NoMergePolicy.INSTANCE);
    try (var writer = new IndexWriter(memory, config); var file = FileChannel.open(directory.resolve("embeddings.f32"))) {
      for (String[] fields : readTable(directory.resolve("fields.tsv"))) {
        writer.addDocument(List.of(
            new KeywordField("seller", fields[0], Field.Store.NO),
            new KeywordField("category", fields[1], Field.Store.NO),
            new LongField("price", Long.parseLong(fields[2]), Field.Store.NO),
            new KnnFloatVectorField(EMBEDDING, readEmbedding(file, dimensions), VectorSimilarityFunction.DOT_PRODUCT)));
      }
    }
    return DirectoryReader.open(memory);
  }

  /** Builds one segment, which is the fastest form of an index for searches. */
  static IndexSearcher mergeIndex(DirectoryReader source, Path path, KnnVectorsFormat format) throws IOException {
    var files = new MMapDirectory(path);
    var config = createConfig(format).setMergeScheduler(new SerialMergeScheduler());
    config.getMergePolicy().setNoCFSRatio(0);
    try (var writer = new IndexWriter(files, config)) {
      writer.addIndexes(source.leaves().stream().map(leaf -> (CodecReader) leaf.reader()).toArray(CodecReader[]::new));
    }
    var searcher = new IndexSearcher(DirectoryReader.open(files));
    searcher.setQueryCache(null);
    return searcher;
  }

  /** Returns null for a search without a filter. */
  static Query buildFilter(String[] filter) {
    var builder = new BooleanQuery.Builder();
    if (!filter[0].isEmpty()) builder.add(KeywordField.newExactQuery("seller", filter[0]), BooleanClause.Occur.FILTER);
    if (!filter[1].isEmpty()) {
      var values = Arrays.stream(filter[1].split(",")).map(BytesRef::new).toList();
      builder.add(values.size() == 1 ? KeywordField.newExactQuery("category", values.getFirst())
          : KeywordField.newSetQuery("category", values), BooleanClause.Occur.FILTER);
    }
    if (!filter[3].equals("0")) {
      long min = Long.parseLong(filter[2]), end = Long.parseLong(filter[3]);
      builder.add(LongField.newRangeQuery("price", min, end - 1), BooleanClause.Occur.FILTER);
    }
    var query = builder.build();
    return query.clauses().isEmpty() ? null : query;
  }

  int[] scanMatches(float[] query, Query filter, int candidateCount) throws IOException {
    var leaf = searcher.getIndexReader().leaves().getFirst();
    var matches = searcher.rewrite(filter == null ? new MatchAllDocsQuery() : filter);
    var scorer = searcher.createWeight(matches, ScoreMode.COMPLETE_NO_SCORES, 1).scorer(leaf);
    if (scorer == null) return new int[0];
    var codes = leaf.reader().getFloatVectorValues(EMBEDDING).scorer(query);
    var best = new NeighborQueue(candidateCount, false);
    DocIdSetIterator rows = scorer.iterator(), position = codes.iterator();
    for (int row = rows.nextDoc(); row != DocIdSetIterator.NO_MORE_DOCS; row = rows.nextDoc()) {
      position.advance(row);
      best.insertWithOverflow(row, codes.score());
    }
    return best.nodes();
  }

  int[] searchNearest(String method, int candidateCount, int queryIndex) throws IOException {
    float[] query = queries[queryIndex];
    Query filter = buildFilter(filters.get(queryIndex));
    int[] candidates;
    if (method.equals("scan")) {
      candidates = scanMatches(query, filter, candidateCount);
    } else {
      // ACORN applies to filters that match less than this percentage.
      var strategy = new KnnSearchStrategy.Hnsw(method.equals("acorn") ? 60 : 0);
      var hits = searcher.search(new KnnFloatVectorQuery(EMBEDDING, query, candidateCount, filter, strategy), candidateCount);
      candidates = Arrays.stream(hits.scoreDocs).mapToInt(hit -> hit.doc).toArray();
    }
    var embeddings = searcher.getIndexReader().leaves().getFirst().reader().getFloatVectorValues(EMBEDDING);
    var best = new NeighborQueue(RESULT_COUNT, false);
    for (int row : candidates) best.insertWithOverflow(row, VectorUtil.dotProduct(query, embeddings.vectorValue(row)));
    return best.nodes();
  }

  /** Lets the JIT compiler see every method and class. Scans skip the first half, whose filters are broad. */
  void warmUp() throws IOException {
    var random = new Random(1);
    for (int i = 0; i < WARMUP_SEARCH_COUNT; i++) {
      String method = METHODS.get(i % METHODS.size());
      int first = method.equals("scan") ? queries.length / 2 : 0;
      searchNearest(method, 2 * RESULT_COUNT, random.nextInt(first, queries.length));
    }
  }

  void serveSearches() throws IOException {
    System.out.println(String.join(" ", METHODS.stream().map(method -> method + ":" + RESULT_COUNT + ":4000").toList()));
    var clock = ManagementFactory.getThreadMXBean();
    for (var input = new Scanner(System.in); input.hasNext(); ) {
      String method = input.next();
      int candidateCount = input.nextInt(), first = input.nextInt(), count = input.nextInt();
      var output = new StringBuilder();
      for (int i = first; i < first + count; i++) {
        long start = clock.getCurrentThreadCpuTime();
        int[] rows = searchNearest(method, candidateCount, i);
        output.append(clock.getCurrentThreadCpuTime() - start);
        for (int row : rows) output.append(' ').append(row);
        output.append('\n');
      }
      System.out.print(output);
      System.out.flush();
    }
  }

  public static void main(String[] arguments) throws Exception {
    var library = new Lucene(Path.of(arguments[0]));
    library.warmUp();
    library.serveSearches();
  }
}
