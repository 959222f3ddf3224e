package keystone.model.search;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;
import org.apache.lucene.analysis.StopwordAnalyzerBase;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.ar.ArabicAnalyzer;
import org.apache.lucene.analysis.bg.BulgarianAnalyzer;
import org.apache.lucene.analysis.br.BrazilianAnalyzer;
import org.apache.lucene.analysis.ca.CatalanAnalyzer;
import org.apache.lucene.analysis.cjk.CJKAnalyzer;
import org.apache.lucene.analysis.ckb.SoraniAnalyzer;
import org.apache.lucene.analysis.classic.ClassicAnalyzer;
import org.apache.lucene.analysis.core.KeywordAnalyzer;
import org.apache.lucene.analysis.core.SimpleAnalyzer;
import org.apache.lucene.analysis.core.StopAnalyzer;
import org.apache.lucene.analysis.core.UnicodeWhitespaceAnalyzer;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.analysis.cz.CzechAnalyzer;
import org.apache.lucene.analysis.da.DanishAnalyzer;
import org.apache.lucene.analysis.de.GermanAnalyzer;
import org.apache.lucene.analysis.el.GreekAnalyzer;
import org.apache.lucene.analysis.email.UAX29URLEmailAnalyzer;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.es.SpanishAnalyzer;
import org.apache.lucene.analysis.eu.BasqueAnalyzer;
import org.apache.lucene.analysis.fa.PersianAnalyzer;
import org.apache.lucene.analysis.fi.FinnishAnalyzer;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.ga.IrishAnalyzer;
import org.apache.lucene.analysis.gl.GalicianAnalyzer;
import org.apache.lucene.analysis.hi.HindiAnalyzer;
import org.apache.lucene.analysis.hu.HungarianAnalyzer;
import org.apache.lucene.analysis.hy.ArmenianAnalyzer;
import org.apache.lucene.analysis.id.IndonesianAnalyzer;
import org.apache.lucene.analysis.it.ItalianAnalyzer;
import org.apache.lucene.analysis.lt.LithuanianAnalyzer;
import org.apache.lucene.analysis.lv.LatvianAnalyzer;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.miscellaneous.LengthFilter;
import org.apache.lucene.analysis.nl.DutchAnalyzer;
import org.apache.lucene.analysis.no.NorwegianAnalyzer;
import org.apache.lucene.analysis.pt.PortugueseAnalyzer;
import org.apache.lucene.analysis.ro.RomanianAnalyzer;
import org.apache.lucene.analysis.ru.RussianAnalyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.sv.SwedishAnalyzer;
import org.apache.lucene.analysis.th.ThaiAnalyzer;
import org.apache.lucene.analysis.tr.TurkishAnalyzer;

/** Lucene's analyzers, under Neo4j's names for them. Each is made when it is first used. */
public final class Analyzers {
  public static final String DEFAULT = "standard-no-stop-words";

  private static final String FOLDING = "standard-folding";

  /** Longer words are left out. Lucene takes no term of 32 KiB. */
  private static final int MAX_WORD_CHARS = 8192;

  private static final Map<String, Supplier<Analyzer>> MAKERS = new TreeMap<>();
  private static final Map<String, Analyzer> MADE = new ConcurrentHashMap<>();

  static {
    MAKERS.put(DEFAULT, StandardAnalyzer::new);
    List.of("standard", FOLDING)
        .forEach(name ->
            MAKERS.put(name, () -> new StandardAnalyzer(EnglishAnalyzer.ENGLISH_STOP_WORDS_SET)));
    List.of("email", "url", "url_or_email")
        .forEach(name -> MAKERS.put(name, UAX29URLEmailAnalyzer::new));
    MAKERS.put("stop", () -> new StopAnalyzer(EnglishAnalyzer.ENGLISH_STOP_WORDS_SET));
    MAKERS.put("keyword", KeywordAnalyzer::new);
    MAKERS.put("simple", SimpleAnalyzer::new);
    MAKERS.put("whitespace", WhitespaceAnalyzer::new);
    MAKERS.put("unicode_whitespace", UnicodeWhitespaceAnalyzer::new);
    MAKERS.put("arabic", ArabicAnalyzer::new);
    MAKERS.put("armenian", ArmenianAnalyzer::new);
    MAKERS.put("basque", BasqueAnalyzer::new);
    MAKERS.put("brazilian", BrazilianAnalyzer::new);
    MAKERS.put("bulgarian", BulgarianAnalyzer::new);
    MAKERS.put("catalan", CatalanAnalyzer::new);
    MAKERS.put("cjk", CJKAnalyzer::new);
    MAKERS.put("classic", ClassicAnalyzer::new);
    MAKERS.put("czech", CzechAnalyzer::new);
    MAKERS.put("danish", DanishAnalyzer::new);
    MAKERS.put("dutch", DutchAnalyzer::new);
    MAKERS.put("english", EnglishAnalyzer::new);
    MAKERS.put("finnish", FinnishAnalyzer::new);
    MAKERS.put("french", FrenchAnalyzer::new);
    MAKERS.put("galician", GalicianAnalyzer::new);
    MAKERS.put("german", GermanAnalyzer::new);
    MAKERS.put("greek", GreekAnalyzer::new);
    MAKERS.put("hindi", HindiAnalyzer::new);
    MAKERS.put("hungarian", HungarianAnalyzer::new);
    MAKERS.put("indonesian", IndonesianAnalyzer::new);
    MAKERS.put("irish", IrishAnalyzer::new);
    MAKERS.put("italian", ItalianAnalyzer::new);
    MAKERS.put("latvian", LatvianAnalyzer::new);
    MAKERS.put("lithuanian", LithuanianAnalyzer::new);
    MAKERS.put("norwegian", NorwegianAnalyzer::new);
    MAKERS.put("persian", PersianAnalyzer::new);
    MAKERS.put("portuguese", PortugueseAnalyzer::new);
    MAKERS.put("romanian", RomanianAnalyzer::new);
    MAKERS.put("russian", RussianAnalyzer::new);
    MAKERS.put("sorani", SoraniAnalyzer::new);
    MAKERS.put("spanish", SpanishAnalyzer::new);
    MAKERS.put("swedish", SwedishAnalyzer::new);
    MAKERS.put("thai", ThaiAnalyzer::new);
    MAKERS.put("turkish", TurkishAnalyzer::new);
  }

  private Analyzers() {}

  public static List<String> names() {
    return List.copyOf(MAKERS.keySet());
  }

  /** Refuses an unknown name. */
  public static Analyzer named(String name) {
    return MADE.computeIfAbsent(name, Analyzers::unshared);
  }

  /** The same, for a caller that closes it. */
  public static Analyzer unshared(String name) {
    if (!MAKERS.containsKey(name)) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT, "There is no full-text analyzer of that name. There are " + names());
    }
    return new Finished(requireNonNull(MAKERS.get(name)).get(), name.equals(FOLDING));
  }

  public static List<String> stopWordsOf(String name) {
    return ((Finished) named(name)).base instanceof StopwordAnalyzerBase stopping
        ? stopping.getStopwordSet().stream()
            .map(word -> new String((char[]) word))
            .sorted()
            .toList()
        : List.of();
  }

  private static final class Finished extends AnalyzerWrapper {
    private final Analyzer base;
    private final boolean foldsAccents;

    Finished(Analyzer base, boolean foldsAccents) {
      super(GLOBAL_REUSE_STRATEGY);
      this.base = base;
      this.foldsAccents = foldsAccents;
    }

    @Override
    protected Analyzer getWrappedAnalyzer(String field) {
      return base;
    }

    @Override
    protected TokenStreamComponents wrapComponents(String field, TokenStreamComponents parts) {
      TokenStream words = new LengthFilter(parts.getTokenStream(), 0, MAX_WORD_CHARS);
      return new TokenStreamComponents(
          parts.getSource(), wrapTokenStreamForNormalization(field, words));
    }

    @Override
    protected TokenStream wrapTokenStreamForNormalization(String field, TokenStream words) {
      return foldsAccents ? new ASCIIFoldingFilter(words) : words;
    }
  }
}
