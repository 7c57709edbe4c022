package dev.switchback.core;

import static dev.switchback.core.Scenario.APPROVE;
import static dev.switchback.core.Scenario.CUTOVER;
import static dev.switchback.core.Scenario.ROLLBACK_ALL;
import static dev.switchback.core.Scenario.START;
import static dev.switchback.core.Scenario.VERIFY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.cluster.RevivedTokens;
import dev.switchback.core.cluster.Tokens;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.decision.Views;
import dev.switchback.core.migration.Recovery;
import dev.switchback.core.state.State;
import dev.switchback.protocol.access.Keyring;
import dev.switchback.protocol.access.Role;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.routing.HeldTokens;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What becomes of a token's secrets, and who may approve. */
class TokensTest {
    private static final Duration HOUR = Duration.ofHours(1);

    @Test
    void routersAreToldOfApplicationsSecretsUntilTheyEnd() {
        Scenario world = new Scenario();
        // A keyring reads the real clock, so the first rotation's grace has run and the second's has not.
        world.now = Instant.now().minus(Duration.ofDays(1));
        world.run(add("shop", Role.APPLICATION)).run(add("ana", Role.OPERATOR));
        assertThat(accepted(world)).containsExactly("shop");

        world.run(rotate("second", HOUR));
        assertThat(accepted(world)).containsExactly("second");
        world.run(rotate("third", Duration.ofDays(7)));
        assertThat(accepted(world)).containsExactly("second", "third");

        long published = world.state.revisions().routing();
        assertThat(accepted(world.run(rotate("fourth", Duration.ZERO)))).containsExactly("fourth");
        assertThat(world.state.revisions().routing()).isGreaterThan(published);
        assertThat(accepted(world.run(new Command.RevokeToken("shop")))).isEmpty();
        assertThat(world.reply(new Command.RevokeToken("shop")).changed()).isFalse();
        assertThat(world.problem(new Command.RevokeToken("shpo")).status()).isEqualTo(404);
    }

    @Test
    void aRouterEndsWhatARecoveryHasRevivedAndNothingElse() {
        Scenario world = new Scenario().run(add("shop", Role.APPLICATION));
        HeldTokens early = held(world.pass(HOUR).run(add("ana", Role.APPLICATION)));
        State backup = world.pass(HOUR).run(add("third", Role.APPLICATION)).state;
        HeldTokens late =
                held(world.pass(HOUR).run(new Command.RevokeToken("ana")).run(rotate("second", Duration.ZERO)));
        HeldTokens ofOtherControllers =
                held(new Scenario().pass(Duration.ofDays(1)).join("router"));

        world.state = Recovery.begin(backup, "ann", "restore", "", world.now);
        world.input(new Input.EndRevivedTokens(ofOtherControllers));
        assertThat(accepted(world)).isEmpty();
        world.input(new Input.EndRevivedTokens(early));
        assertThat(accepted(world)).containsExactly("ana", "shop");
        world.input(new Input.EndRevivedTokens(late));
        assertThat(accepted(world)).containsExactly("third");
        world.input(new Input.EndRevivedTokens(early));
        assertThat(accepted(world)).containsExactly("third");

        world.run(add("ana", Role.APPLICATION));
        assertThat(RevivedTokens.exist(world.state, late)).isFalse();
    }

    private static HeldTokens held(Scenario world) {
        return HeldTokens.NONE.with(RevivedTokens.routing(world.state));
    }

    @Test
    void anOlderBackupThatIsTriedFirstNeitherRevivesATokenNorEndsOne() {
        Scenario world = new Scenario().run(add("shop", Role.APPLICATION));
        State older = world.state;
        State latest = world.pass(HOUR).run(rotate("second", Duration.ZERO)).run(add("leaked", Role.APPLICATION)).state;
        HeldTokens router = held(world.pass(HOUR).run(new Command.RevokeToken("leaked")));

        for (State backup : List.of(older, latest)) {
            world.state = Recovery.begin(backup, "ann", "restore", "", world.pass(HOUR).now);
            world.input(new Input.EndRevivedTokens(
                    router.toTellBefore(RevivedTokens.routing(world.state)).orElseThrow()));
            router = router.with(RevivedTokens.routing(world.state));
        }

        assertThat(accepted(world)).containsExactly("second");
    }

    @Test
    void routersCanTellATokenOfAnotherRoleFromAWrongOne() {
        Scenario world = new Scenario();
        long published = world.state.revisions().routing();
        world.run(add("ana", Role.OPERATOR));

        assertThat(Views.routing(world.state).tokens())
                .extracting(Token::roles)
                .containsExactly(List.of(Role.OPERATOR));
        assertThat(world.state.revisions().routing()).isGreaterThan(published);
    }

    @Test
    void aNameOrASecretBelongsToOneToken() {
        Scenario world = new Scenario().run(add("ana", Role.VIEWER));
        assertThat(world.refusal(add("Ana", Role.APPROVER))).containsExactly("token_exists");
        assertThat(world.problem(new Command.AddToken("bo", List.of(Role.VIEWER), Token.hashOf("ana")))
                        .detail())
                .contains("already in use");
        assertThat(world.problem(new Command.AddToken("bo", List.of(Role.VIEWER), "sbt_secret"))
                        .detail())
                .doesNotContain("sbt_secret");
    }

    @Test
    void whoeverStartedAMigrationCannotApproveItButMayApproveTheNextOfThatName() {
        Scenario world = Scenario.adopted();
        startAs(world, "token:ana");
        assertThat(as(world, "token:ana", APPROVE))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.problem().code()).isEqualTo("own_migration"));
        assertThat(as(world, "token:bo", APPROVE)).isInstanceOf(Outcome.Accepted.class);

        startAs(world.run(ROLLBACK_ALL).settle(), "owner");
        assertThat(as(world, "token:ana", APPROVE)).isInstanceOf(Outcome.Accepted.class);
        assertThat(as(world, "owner", APPROVE)).isInstanceOf(Outcome.Accepted.class);
    }

    private static void startAs(Scenario world, String actor) {
        as(world, actor, START);
        world.settle().run(CUTOVER).settle().run(VERIFY).settle();
    }

    private static Outcome as(Scenario world, String actor, Command command) {
        return world.send(new CommandRequest(world.request(command).id(), actor, false, command));
    }

    /** Its secret is its name. */
    private static Command add(String name, Role role) {
        return new Command.AddToken(name, List.of(role), Token.hashOf(name));
    }

    private static Command rotate(String secret, Duration grace) {
        return new Command.RotateToken("shop", Token.hashOf(secret), grace);
    }

    private static List<String> accepted(Scenario world) {
        Keyring keyring = new Keyring(Views.routing(world.state).tokens());
        return Stream.of("ana", "shop", "second", "third", "fourth")
                .filter(secret ->
                        Stream.ofNullable(keyring.find(secret)).anyMatch(token -> token.has(Role.APPLICATION)))
                .toList();
    }

    @Test
    void aRevokedTokenStaysSoBeforeAnyRouterHasReachedRestoredControllers() {
        Scenario world = new Scenario().run(add("shop", Role.APPLICATION));
        State backup = world.state;
        world.pass(HOUR).run(new Command.RevokeToken("shop"));

        world.state = Recovery.begin(backup, "ann", "restore", "", world.now);

        assertThat(accepted(world)).isEmpty();
        assertThat(Tokens.list(world.state, world.now).tokens().getFirst().unconfirmed())
                .isTrue();
        assertThat(accepted(world.run(rotate("second", HOUR)))).containsExactly("second");
    }

    @Test
    void aRouterThatWasStoppedAtARevocationConfirmsNothingAfterAnyRecovery() {
        Scenario world = new Scenario().run(add("shop", Role.APPLICATION)).run(add("ana", Role.APPLICATION));
        State backup = world.state;
        HeldTokens router = held(world.pass(HOUR).run(rotate("second", HOUR))).afterARestart();
        world.pass(Duration.ofMinutes(1)).run(new Command.RevokeToken("shop"));

        for (int recovery = 0; recovery < 2; recovery++) {
            world.state = Recovery.begin(backup, "ann", "restore", "", world.pass(Duration.ofMinutes(1)).now);
            world.input(new Input.EndRevivedTokens(router));
            router = router.with(RevivedTokens.routing(world.state));
            assertThat(accepted(world)).isEmpty();
        }

        assertThat(accepted(world.run(new Command.ConfirmToken("ana")))).containsExactly("ana");
    }

    @Test
    void oneThatRestartedAndThenHeardFromTheControllersDoes() {
        Scenario world = new Scenario().run(add("shop", Role.APPLICATION));
        HeldTokens router = held(world).afterARestart().with(RevivedTokens.routing(world.state));
        world.state = Recovery.begin(world.state, "ann", "restore", "", world.pass(HOUR).now);

        world.input(new Input.EndRevivedTokens(router));

        assertThat(accepted(world)).containsExactly("shop");
    }

    @Test
    void aRouterThatKnowsLessThanTheBackupConfirmsNothing() {
        Scenario world = new Scenario().run(add("shop", Role.APPLICATION));
        HeldTokens stale = held(world);
        State backup = world.pass(HOUR).run(rotate("second", HOUR)).state;
        world.state = Recovery.begin(backup, "ann", "restore", "", world.now);

        assertThat(RevivedTokens.exist(world.state, stale)).isFalse();
    }

    @Test
    void aRouterThatJoinedInBetweenCanConfirmATokenAfterTheNextRecovery() {
        Scenario world = new Scenario().run(add("shop", Role.APPLICATION));
        HeldTokens first = held(world);
        State backup = world.state;
        world.state = Recovery.begin(backup, "ann", "restore", "", world.pass(HOUR).now);
        HeldTokens second = held(world);
        world.input(new Input.EndRevivedTokens(first));
        second = second.with(RevivedTokens.routing(world.state));

        world.state = Recovery.begin(backup, "ann", "restore", "", world.pass(HOUR).now);
        world.input(new Input.EndRevivedTokens(second));

        assertThat(accepted(world)).containsExactly("shop");
    }

    @Test
    void aTokenKeepsItsDatasetsAndGetsNoRoleThatOpensOthers() {
        Scenario world = new Scenario()
                .run(new Command.AddToken("shop", List.of(Role.APPLICATION), Token.hashOf("shop"), List.of("orders")))
                .run(rotate("second", HOUR));

        Token token = Views.routing(world.state).tokens().getFirst();
        assertThat(token.datasets()).containsExactly("orders");
        assertThat(token.has(Role.APPLICATION)).isFalse();
    }

    @Test
    void everyNodeIsToldOfARevokedCertificateAlsoAfterARecovery() {
        String key = Token.hashOf("a public key");
        Scenario world = new Scenario().join("router");
        State backup = world.state;
        HeldTokens router = held(world.run(new Command.RevokeCertificate(key)));
        world.state = Recovery.begin(backup, "ann", "restore", "", world.pass(HOUR).now);
        long published = world.state.revisions().orders();

        world.input(new Input.EndRevivedTokens(
                router.toTellBefore(RevivedTokens.routing(world.state)).orElseThrow()));

        assertThat(Views.routing(world.state).revokedKeys()).containsExactly(key);
        assertThat(Views.orders(world.state).revokedKeys()).containsExactly(key);
        assertThat(world.state.revisions().orders()).isGreaterThan(published);
    }
}
