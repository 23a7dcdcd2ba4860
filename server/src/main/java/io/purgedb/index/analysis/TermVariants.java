package io.purgedb.index.analysis;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The clauses for the text of one term of a query: one for each form in which an index has it. */
final class TermVariants {
  private final FieldForms forms;
  private final @Nullable FieldFilter filter;
  private final TermList words = new TermList();

  /** Takes at most about {@code maxWordCount} words. A null {@code field} is any field. */
  TermVariants(String text, TextAnalyzer analyzer, @Nullable String field, int maxWordCount) {
    forms = analyzer.forms;
    filter = field == null ? null : analyzer.createFieldFilter(field);
    WordTokenizer.tokenizeWords(JsonStrings.encodeContent(text), 0, 0, words, maxWordCount);
  }

  int getWordCount() {
    return words.count;
  }

  Set<WordForm> listForms() {
    return forms.listForms(filter);
  }

  List<String> listWords(WordForm form) {
    TermList terms = normalizeWords(form, form);
    return IntStream.range(0, terms.count).mapToObj(terms::getWord).toList();
  }

  /** Returns a term or a phrase for each form. */
  List<Query> createExactClauses() {
    List<Query> clauses = new ArrayList<>();
    listForms().forEach(form -> clauses.add(createClause(normalizeWords(form, form), form, false)));
    return clauses;
  }

  /** A stem may be shorter than the prefix, so the stem of the prefix itself matches too. */
  List<Query> createPrefixClauses() {
    List<Query> clauses = new ArrayList<>();
    for (WordForm form : listForms()) {
      TermList prefix = normalizeWords(form, form.getUnstemmedForm());
      if (form.hasStems()) {
        TermList stems = normalizeWords(form, form);
        if (!stems.getWord(words.count - 1).startsWith(prefix.getWord(words.count - 1))) {
          clauses.add(createClause(stems, form, false));
        }
      }
      clauses.add(createClause(prefix, form, true));
    }
    return clauses;
  }

  List<Query> createPhoneticClauses() {
    List<Query> clauses = new ArrayList<>();
    for (WordForm form : listForms()) {
      TermList codes = form.hasCodes() ? normalizeWords(form, form) : null;
      if (codes != null && form.encodeTerms(codes, 0)) {
        clauses.add(createClause(codes, form, false));
      }
    }
    return clauses;
  }

  private TermList normalizeWords(WordForm form, WordForm lastWordForm) {
    TermList terms = new TermList();
    terms.content.append(words.content.bytes, 0, words.content.size);
    terms.keys = words.keys.clone();
    terms.count = words.count;
    for (int index = 0; index < terms.count; index++) {
      (index == terms.count - 1 ? lastWordForm : form).normalizeTerm(terms, index);
    }
    return terms;
  }

  private Query createClause(TermList terms, WordForm form, boolean isPrefix) {
    LongPredicate field = filter == null ? null : filter::matchesField;
    if (!forms.isUniform()) {
      LongPredicate named = field != null ? field : hash -> (hash & FieldFilter.IS_BOOLEAN) == 0;
      field = named.and(hash -> forms.getForm(hash) == form);
    }
    terms.expandWords();
    List<TermQuery> queries = new ArrayList<>();
    for (int index = 0; index < terms.count; index++) {
      queries.add(new TermQuery(terms, index, field, isPrefix && index == terms.count - 1));
    }
    return queries.size() == 1 ? queries.getFirst() : new Query.Phrase(List.copyOf(queries));
  }
}
