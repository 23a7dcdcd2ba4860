package io.purgedb.node;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Seeded documents and queries of every kind. Their JSON has single quotes. */
final class RandomQueries {
  /** A POST to {@code path}, which is relative to the database. */
  record Query(String path, String body) {}

  static final String DESIGN_DOCUMENT =
      """
      {'views':{
         'codes':{'map':'function (doc) { emit(doc.code, doc.age); }','reduce':'_stats'},
         'links':{'map':'function (doc) { do emit(doc.code, {_id: doc.link}); while (doc.extraRowCount--); }'}},
       'filters':{'young':'function (doc) { return doc.age < 40; }'},
       'nouveau':{'text':{'fields':['note'],'value_fields':{'code':'string','age':'double'}}}}""";

  private static final String[] WORDS = {"asthma", "astma", "fever", "cough", "chest", "pain"};

  private final Random random;
  private List<String> hiddenIds = List.of();

  RandomQueries(long seed) {
    random = new Random(seed);
  }

  String createDocument(String id, boolean isHidden) {
    String note =
        Stream.generate(() -> selectAny(WORDS))
            .limit(1 + random.nextInt(isHidden ? 40 : 6))
            .collect(Collectors.joining(" "));
    return "{'_id':'%s','isHidden':%s,'code':%s,'age':%d,'tags':[%s,%s],'note':'%s','link':'%s'}"
        .formatted(
            id,
            isHidden,
            createCode(),
            random.nextInt(90),
            createCode(),
            createCode(),
            note,
            selectAny("c1:r1", "c1:r1h", "c2:r1"));
  }

  /** Returns a hidden document with more rows in the view {@code links} than its limit. */
  String createUnmappableDocument(String id) {
    return "{'extraRowCount':10000," + createDocument(id, true).substring(1);
  }

  /** The queries also name {@code unreadableIds}. */
  List<Query> createQueries(String prefix, List<String> unreadableIds, int count) {
    hiddenIds = unreadableIds;
    return Stream.generate(this::createQuery)
        .limit(count)
        .map(query -> new Query(prefix + query.path(), query.body()))
        .toList();
  }

  private Query createQuery() {
    String limit = "'limit':" + selectAny("0", "1", "3", "200");
    String skip = "'skip':" + selectAny("0", "1", "7", "40");
    String ids = "[" + joinValues(this::createId) + "]";
    return switch (random.nextInt(8)) {
      case 0 ->
          createQuery(
              "/_all_docs",
              "'include_docs':" + random.nextBoolean(),
              limit,
              skip,
              "'descending':true",
              selectAny("'startkey':" + createId(), "'endkey':" + createId(), "'keys':" + ids));
      case 1, 2, 3 ->
          createQuery(
              "/_find",
              "'execution_stats':true,'selector':" + createSelector(2),
              limit,
              skip,
              "'sort':" + selectAny("['code']", "[{'_id':'desc'}]", "[]"));
      case 4 ->
          createQuery(
              "/_aggregate",
              "'aggregates':{'m':{'$max':'_id'}},'selector':" + createSelector(2),
              "'group_by':['code']");
      case 5 ->
          createQuery(
              "/_design/app/_view/" + selectAny("codes", "links"),
              selectAny("'reduce':false", "'reduce':false,'include_docs':true", "'group':true"),
              limit,
              skip,
              "'descending':true",
              selectAny(
                  "'startkey':" + createCode(), "'keys':[" + joinValues(this::createCode) + "]"));
      case 6 ->
          createQuery(
              "/_design/app/_nouveau/text",
              "'q':'%s'"
                  .formatted(selectAny(WORDS) + selectAny("", "~", "*", " OR pain", " NOT cough")),
              limit,
              "'include_docs':true",
              selectAny("'sort':'age'", "'sort':'-code'", "'counts':['code']"));
      default -> {
        String path = "/_changes?include_docs=true&limit=" + selectAny("0", "2", "200");
        yield switch (random.nextInt(4)) {
          case 0 -> new Query(path + "&filter=_doc_ids", "{'doc_ids':" + ids + "}");
          case 1 -> new Query(path + "&filter=_selector", "{'selector':" + createSelector(1) + "}");
          default -> new Query(path + selectAny("", "&filter=app/young", "&descending=true"), "{}");
        };
      }
    };
  }

  /** Includes each of {@code optionalMembers} with the probability 1/2. */
  private Query createQuery(String path, String members, String... optionalMembers) {
    return new Query(
        path,
        Stream.concat(
                Stream.of(members), Stream.of(optionalMembers).filter(_ -> random.nextBoolean()))
            .collect(Collectors.joining(",", "{", "}")));
  }

  private String createSelector(int depth) {
    String comparison = selectAny("$eq", "$gt", "$gte", "$lt", "$lte", "$ne", "$beginsWith");
    return switch (random.nextInt(depth == 0 ? 5 : 8)) {
      case 0, 1 -> "{'_id':{'%s':%s}}".formatted(comparison, createId());
      case 2 -> "{'_id':{'$in':[%s]}}".formatted(joinValues(this::createId));
      case 3 -> "{'code':{'%s':%s}}".formatted(comparison, createCode());
      case 4 -> selectAny("{'age':{'$gt':30}}", "{'tags':{'$elemMatch':{'$eq':'A'}}}");
      default ->
          "{'%s':[%s]}"
              .formatted(
                  selectAny("$and", "$or", "$or", "$nor"),
                  joinValues(() -> createSelector(depth - 1)));
    };
  }

  /** Returns a readable or a hidden id, or a prefix of one. */
  private String createId() {
    String id =
        random.nextBoolean()
            ? "c1:r" + random.nextInt(30)
            : hiddenIds.get(random.nextInt(hiddenIds.size()));
    return "'" + id.substring(0, Math.min(id.length(), 1 + random.nextInt(16))) + "'";
  }

  private String createCode() {
    return selectAny("'A'", "'B'", "'C'", "'D'");
  }

  private String joinValues(Supplier<String> factory) {
    return Stream.generate(factory).limit(1 + random.nextInt(3)).collect(Collectors.joining(","));
  }

  private String selectAny(String... values) {
    return values[random.nextInt(values.length)];
  }
}
