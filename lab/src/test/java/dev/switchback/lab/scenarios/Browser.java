package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** A headless Chromium on the console. Elements are named by CSS selectors. Pictures go to target/screenshots. */
final class Browser implements AutoCloseable {
    private final ChromeDriver driver;

    Browser() {
        ChromeOptions options = new ChromeOptions()
                .setBinary(Programs.find("chromium"))
                .addArguments(
                        "--headless",
                        "--window-size=1440,1000",
                        "--disable-gpu",
                        "--disable-dev-shm-usage",
                        "--disable-quic",
                        "--no-first-run",
                        "--no-proxy-server",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
        if (new UnixSystem().getUid() == 0) {
            // Chromium does not start as root without it.
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(new File(Programs.find("chromedriver")))
                        .build(),
                options);
    }

    void open(String url) {
        driver.get(url);
    }

    void signIn(String token) {
        awaitCount("#sign-in:not([hidden])", 1);
        type("#token", token);
        click("#sign-in button");
    }

    /** As soon as it is there to be clicked. */
    void click(String selector) {
        await(selector + " is clicked", () -> {
            try {
                WebElement element = element(selector);
                boolean ready = element.isDisplayed() && element.isEnabled();
                if (ready) {
                    element.click();
                }
                return ready;
            } catch (StaleElementReferenceException redrawn) {
                return false;
            }
        });
    }

    void type(String selector, String text) {
        element(selector).clear();
        element(selector).sendKeys(text);
    }

    /** Of all that match and can be seen. It is read in one step, because the page may be redrawn at any moment. */
    String text(String selector) {
        return (String) script(
                "return [...document.querySelectorAll(arguments[0])].filter(e => e.checkVisibility())"
                        + ".map(e => e.innerText).join('\\n')",
                selector);
    }

    long count(String selector) {
        return (Long) script("return document.querySelectorAll(arguments[0]).length", selector);
    }

    void awaitText(String selector, String wanted) {
        await(selector + " says " + wanted, () -> text(selector).contains(wanted));
    }

    void awaitCount(String selector, long wanted) {
        await("there are " + wanted + " of " + selector, () -> count(selector) == wanted);
    }

    Object script(String code, Object... arguments) {
        return driver.executeScript(code, arguments);
    }

    /** No script failed, nothing broke the page's policy, and nothing came from another origin. */
    void expectNoComplaints() {
        assertThat(complaints()).allMatch(line -> line.matches(".*/v1/\\S+ - Failed to load resource.*"));
        assertThat(script("return performance.getEntriesByType('resource').map(each => each.name)"
                        + ".filter(url => !url.startsWith(location.origin + '/'))"))
                .isEqualTo(List.of());
    }

    void emulate(int width, String colourScheme) {
        driver.executeCdpCommand(
                "Emulation.setEmulatedMedia",
                Map.of("features", List.of(Map.of("name", "prefers-color-scheme", "value", colourScheme))));
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", 1500, "deviceScaleFactor", 1, "mobile", false));
    }

    void screenshot(String name) {
        try {
            Path folder = Files.createDirectories(Path.of("target/screenshots"));
            Files.write(folder.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private List<String> complaints() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .toList();
    }

    private WebElement element(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    private void await(String what, BooleanSupplier condition) {
        try {
            Scenario.await(what, condition);
        } catch (IllegalStateException inVain) {
            throw new AssertionError("the page says:\n" + text("body") + "\nand its log: " + complaints(), inVain);
        }
    }

    @Override
    public void close() {
        driver.quit();
    }
}
